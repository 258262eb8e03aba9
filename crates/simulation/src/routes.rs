//! Counting what became of visits on the direct route.

use skyweave_error::{Error, Result};
use skyweave_protocol::{Chain, Delivered, Delivery, Handover, Ingest, Remainder, Route, Stop};

use crate::world::World;

pub(crate) fn on_route(world: &World, key: String, route: &Result<Route>) {
    let what = match route {
        Ok(Route { orders: Some(_), .. }) => "routes given",
        Ok(Route { finer, .. }) if !finer.is_empty() => "routes that needed a finer chart",
        Ok(_) => "routes declined",
        Err(Error::InvalidInput(why)) if why.contains("finer") => "routes that were cut too finely",
        Err(_) => "routes otherwise refused",
    };
    world.trace.note(what, &key);
    if route.as_ref().is_ok_and(|route| route.orders.is_some()) {
        world.routed.lock().insert(key);
    }
}

pub(crate) fn on_relay(world: &World, ingest: &Ingest) {
    world.trace.count("batches relayed", 1);
    let was_routed = world.routed.lock().remove(&ingest.key);
    world.trace.count("visits relayed after a route", was_routed.into());
}

pub(crate) fn on_delivery(world: &World, delivery: &Delivery, delivered: &Delivered) {
    let Chain { spares, rack_mates, .. } = delivery.order.read().expect("a gateway made it").chain;
    let is_taker = |stop: &Stop| stop.disk == delivery.disk;
    let what = match delivery.is_first {
        true if delivered.voucher.is_some() => "deliveries vouched for",
        true => "deliveries with too few copies",
        false if spares.iter().any(is_taker) => "copies passed to spares",
        false if rack_mates.iter().flatten().any(is_taker) => "copies passed to rack mates",
        false => "copies passed on",
    };
    world.trace.count(what, 1);
}

pub(crate) fn on_handover(world: &World, handover: &Handover, remainder: &Result<Remainder>) {
    let brief = handover.brief.read().expect("a gateway made it");
    let what = match remainder {
        Ok(_) => "handovers taken",
        Err(Error::Unavailable(why)) if why.contains("lost their lease") => "handovers fenced",
        Err(Error::Unavailable(why)) if why.contains("disk was lost") => "handovers of lost disks",
        Err(_) => "handovers otherwise refused",
    };
    world.trace.note(what, &brief.visit.key);
    let Ok(Remainder { standing, .. }) = remainder else { return };
    world.routed.lock().remove(&brief.visit.key);
    for (voucher, stands) in handover.vouchers.iter().zip(standing) {
        let what = match (voucher.read().expect("a node made it").is_matched, stands) {
            (true, true) => "orders whose pairs stood",
            (true, false) => "orders matched again",
            (false, _) => "orders that their node could not match",
        };
        world.trace.count(what, brief.matched.iter().any(Option::is_some).into());
    }
}
