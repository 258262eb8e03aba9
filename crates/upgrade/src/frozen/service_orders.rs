//! Keeping a late `drain` or `join` from undoing the other.
//!
//! Neither makes a version. So each names the position at which it was asked for, and changes nothing
//! if its node has been given another order since.

use super::{Result, Void};
use imbl::OrdMap;

use super::{Members, Position, State, Status};

/// Where each node was last drained or put in service, by its name.
pub(crate) type LastOrders = OrdMap<String, Position>;

impl State {
    /// Carries out an `order` that was asked for at position `since`, after which `node` `serves` or not.
    pub(crate) fn order_node(
        &mut self,
        (node, serves): (&str, bool),
        since: Option<Position>,
        order: impl FnOnce(&mut Members) -> Result<()>,
    ) -> Result<()> {
        if since.zip(self.last_orders.get(node)).is_none_or(|(since, last)| *last <= since) {
            order(std::sync::Arc::make_mut(&mut self.members))?;
            self.last_orders.insert(node.to_owned(), self.position);
            return Ok(());
        }
        let mut named = self.members.iter().filter(|(_, member)| member.name == node);
        if named.any(|(id, _)| self.members.status(id) == Status::Serving) == serves {
            return Ok(());
        }
        Err(Void)
    }
}
