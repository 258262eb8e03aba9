//! Certificates, tokens and the folder that holds them.

#![cfg(test)]

mod connections;
mod folder;
mod tokens;
