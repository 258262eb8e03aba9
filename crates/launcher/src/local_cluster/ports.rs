//! Choosing ports that will still be free when a process starts, or starts again.
//!
//! They lie outside the range that outgoing connections draw from. They are taken in whole blocks,
//! so that a dead process's port is left alone while a neighbour of it lives.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::{Range, RangeInclusive};

use skyweave_error::{Error, Result};

const BLOCK_PORTS: u16 = 32;
const LOWEST_PORT: u16 = 10_240;

pub(super) struct Ports {
    untried_blocks: Vec<u16>,
    unused: Range<u16>,
    /// The UDP twin of a block's first port tells other launchers that the block is spoken for,
    /// while leaving its TCP ports free for the processes that are about to start.
    claims: Vec<UdpSocket>,
}

impl Ports {
    pub(super) fn new() -> Self {
        let (ephemeral, shuffle) =
            (ephemeral_range().unwrap_or(32_768..=65_535), RandomState::new());
        let mut untried_blocks: Vec<_> =
            (LOWEST_PORT..u16::MAX - BLOCK_PORTS).step_by(BLOCK_PORTS.into()).collect();
        untried_blocks.sort_by_cached_key(|&first| {
            let is_outside = first + BLOCK_PORTS <= *ephemeral.start() || first > *ephemeral.end();
            (is_outside, shuffle.hash_one(first))
        });
        Self { untried_blocks, unused: 0..0, claims: Vec::new() }
    }

    /// An address on loopback, which no other launcher gives out until this is dropped.
    pub(super) fn next_address(&mut self) -> Result<String> {
        loop {
            if let Some(port) = self.unused.next() {
                return Ok(format!("{}:{port}", Ipv4Addr::LOCALHOST));
            }
            let first = self.untried_blocks.pop().ok_or_else(|| {
                Error::Unavailable("too few ports are free; stop another cluster".into())
            })?;
            let block = first..first + BLOCK_PORTS;
            if let Ok(claim) = UdpSocket::bind((Ipv4Addr::LOCALHOST, first))
                && block.clone().all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
            {
                self.claims.push(claim);
                self.unused = block;
            }
        }
    }
}

/// The sole right to start the cluster that has this address, which all copies of its folder share.
pub(super) fn right_to_start(address: SocketAddr) -> Option<UdpSocket> {
    UdpSocket::bind((address.ip(), address.port() / BLOCK_PORTS * BLOCK_PORTS + 1)).ok()
}

fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (low, high) = range.trim().split_once('\t')?;
    Some(low.parse().ok()?..=high.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_is_claimed_or_partly_in_use_is_passed_over() {
        let _turn = super::super::TURN.lock();
        let mut first = Ports::new();
        let address = first.next_address().unwrap();
        let port = first.unused.start - 1;
        assert!(!ephemeral_range().unwrap().contains(&port));
        let is_offered = || {
            let mut second = Ports { untried_blocks: vec![port], ..Ports::new() };
            second.next_address() == Ok(address.clone())
        };
        assert!(!is_offered());
        let neighbour = TcpListener::bind(first.next_address().unwrap()).unwrap();
        drop(first);
        assert!(!is_offered());
        drop(neighbour);
        assert!(is_offered());
    }
}
