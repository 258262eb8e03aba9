//! Who may talk to whom: a cluster's certificates, its clients' tokens and passes, and the gate of every port.
//!
//! [`create_secrets`] makes one folder, and each process loads its role's part of it.
//! `docs/operating/security.md` says what that protects, and from whom.

mod accepting;
mod certificates;
mod create;
mod credentials;
mod exposure;
mod gate;
mod layout;
mod moving;
mod passes;
mod rereading;
mod role;
mod rotation;
mod secrets;
mod tokens;

pub use accepting::{Accepted, ServerTls};
pub use create::create_secrets;
pub use credentials::{Credentials, Pems, client_tls, sender_tls};
pub use exposure::check_exposure;
pub use gate::{Gate, Place, tune};
pub use layout::{LEDGER_NAME, NODE_NAME};
pub use moving::{has_moved, until_moved};
pub use passes::{PassRules, Passes};
pub use role::{Role, is_ledger_member};
pub use rotation::{retire_secrets, rotate_secrets};
pub use secrets::{GatewaySecrets, LedgerSecrets, NodeSecrets};
pub use skyweave_protocol::{Principal, Right};
pub use tokens::{Tokens, check_purpose, is_narrowed, narrow, token_id, token_in};
