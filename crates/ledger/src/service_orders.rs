//! Keeping a late `drain` or `join` from undoing the other.
//!
//! Neither makes a version. So each names the position at which it was asked for, and changes nothing
//! if its node has been given another order since.

use imbl::OrdMap;
use skyweave_error::{Error, Result};

use crate::{Members, Position, State, Status};

/// Where each node was last drained or put in service, by its name.
pub(crate) type LastOrders = OrdMap<String, Position>;

impl State {
    /// Whether a person has ever joined or drained the `node` of this name.
    pub fn has_been_ordered(&self, node: &str) -> bool {
        self.last_orders.contains_key(node)
    }

    /// Carries out an `order` that was asked for at position `since`, after which `node` `serves` or not.
    pub(crate) fn order_node(
        &mut self,
        (node, serves): (&str, bool),
        since: Position,
        order: impl FnOnce(&mut Members) -> Result<()>,
    ) -> Result<()> {
        if self.last_orders.get(node).is_none_or(|last| *last <= since) {
            order(std::sync::Arc::make_mut(&mut self.members))?;
            self.last_orders.insert(node.to_owned(), self.position);
            return Ok(());
        }
        let mut named = self.members.iter().filter(|(_, member)| member.name == node);
        if named.any(|(id, _)| self.members.status(id) == Status::Serving) == serves {
            return Ok(());
        }
        let how = if serves { "drained" } else { "put in service" };
        Err(Error::overtaken(format!("node '{node}' was {how} meanwhile; ask again to undo that")))
    }
}
