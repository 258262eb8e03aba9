//! What the stock driver cannot show of Flight SQL, because it keeps its deadlines itself.

use std::fs;
use std::time::{Duration, Instant};

use arrow_flight::error::FlightError;
use arrow_flight::sql::client::FlightSqlServiceClient;
use futures::TryStreamExt;
use tokio::runtime::Runtime;
use tonic::transport::Endpoint;
use tonic::{Code, Request};

use crate::{SMALL, Site, text};

const PATIENCE: Duration = Duration::from_secs(120);
const ENDLESS: &str = "SELECT sum(a.id % (b.id + 1)) FROM knot a \
    JOIN knot b ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= 1";

#[test]
fn the_gateway_keeps_a_deadline_that_passes_in_mid_answer() {
    let site = Site::with_cluster(SMALL);
    let rows: String = (0..1_000_000).map(|id| format!("{id},1,1\n")).collect();
    fs::write(site.path("knot.csv"), format!("id,ra,dec\n{rows}")).unwrap();
    site.succeed("ingest knot knot.csv");
    let url = text(&site.cluster, "url").split(',').next().unwrap().replace("grpc", "http");
    let outcome = Runtime::new().unwrap().block_on(async {
        let channel = Endpoint::from_shared(url).unwrap().connect_lazy();
        let mut driver = FlightSqlServiceClient::new(channel);
        driver.set_token(text(&site.cluster, "token").into());
        let mut info = driver.execute(ENDLESS.into(), None).await.unwrap();
        let ticket = info.endpoint.remove(0).ticket.unwrap();
        // tonic's client waits only so long for a reply to begin, and then for ever. So the
        // deadline is doubled until the reply begins before it.
        let mut allowed = Duration::from_secs(3);
        let rows = loop {
            let mut request = Request::new(ticket.clone());
            request.set_timeout(allowed);
            let sent = Instant::now();
            match driver.do_get(request).await {
                Ok(rows) => break rows.try_collect::<Vec<_>>(),
                Err(FlightError::Tonic(status))
                    if matches!(status.code(), Code::Cancelled | Code::DeadlineExceeded) =>
                {
                    assert!(sent.elapsed() > allowed / 2 && allowed < PATIENCE, "{status}");
                }
                Err(error) => panic!("{error}"),
            }
            allowed *= 2;
        };
        tokio::time::timeout(allowed + PATIENCE, rows).await.unwrap()
    });
    let Err(FlightError::Tonic(status)) = outcome else { panic!("{outcome:?}") };
    assert_eq!(status.code(), Code::DeadlineExceeded, "{status}");
}
