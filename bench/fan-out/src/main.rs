//! `fan-out node TRANSPORT` or `fan-out gateway TRANSPORT PORT...`, driven by measure.py.

mod distributed;
mod flight;
mod leaf;
mod link;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use bytes::{Buf, Bytes};
use datafusion::arrow::array::RecordBatch;
use datafusion_distributed::grpc::BoxCloneSyncChannel;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::server::TcpIncoming;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// No caller means Flight.
type Transport = Option<Arc<distributed::Caller>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    match &std::env::args().collect::<Vec<_>>()[1..] {
        [role, transport] if role == "node" => node(transport).await,
        [role, transport, ports @ ..] if role == "gateway" => gateway(transport, ports).await,
        _ => Err("say node or gateway, then stock, lean or flight".into()),
    }
}

/// Prints its port, then the number of plans that it holds for each line of input.
async fn node(transport: &str) -> Outcome {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into())?.with_nodelay(Some(true));
    let port = incoming.local_addr()?.port();
    let router = if transport == "flight" {
        let service =
            FlightServiceServer::new(flight::Node::default()).max_decoding_message_size(usize::MAX);
        link::server()?.add_service(InterceptedService::new(service, link::admit))
    } else {
        let service = distributed::worker(transport == "lean").into_worker_server();
        link::server()?.add_service(InterceptedService::new(service, link::admit))
    };
    tokio::spawn(router.serve_with_incoming(incoming));
    println!("{port}");
    let mut lines = BufReader::new(stdin()).lines();
    while lines.next_line().await?.is_some() {
        println!("{}", leaf::LIVE_PLANS.load(Relaxed));
    }
    Ok(())
}

/// Plays the visits that each line of input describes, and prints their waits in milliseconds.
async fn gateway(transport: &str, ports: &[String]) -> Outcome {
    let caller =
        (transport != "flight").then(|| Arc::new(distributed::Caller::new(transport == "lean")));
    let mut channels = Vec::new();
    for port in ports {
        channels.push(link::connect(port).await?);
    }
    println!("ready");
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let numbers: Vec<u64> = line.split(' ').map(str::parse).collect::<Result<_, _>>()?;
        let [width, rows, request_bytes, visits, period_ms, pause_ms, patience_ms] = numbers[..]
        else {
            return Err("expected seven numbers".into());
        };
        let request = leaf::request(rows, pause_ms, request_bytes as usize);
        let (start, mut running, mut waits) = (Instant::now(), JoinSet::new(), Vec::new());
        for number in 0..visits {
            // With a period the load is open, and a wait counts from the scheduled time.
            let mut due = Instant::now();
            if period_ms > 0 {
                due = start + Duration::from_millis(number * period_ms);
                sleep_until(due).await;
            }
            let mut calls = JoinSet::new();
            for channel in &channels[..width as usize] {
                calls.spawn(call(caller.clone(), channel.clone(), request.clone(), rows));
            }
            running.spawn(timeout(Duration::from_millis(patience_ms), async move {
                calls.join_all().await.into_iter().collect::<Outcome>()?;
                Outcome::Ok(due.elapsed().as_secs_f64() * 1e3)
            }));
            if period_ms == 0 {
                waits.extend(running.join_next().await.transpose()?);
            }
        }
        waits.extend(running.join_all().await);
        match waits.into_iter().map(|wait| wait?).collect::<Outcome<Vec<_>>>() {
            Ok(waits) => println!("{waits:?}"),
            Err(error) => println!("failed: {}", error.to_string().replace('\n', " ")),
        }
    }
    Ok(())
}

async fn call(
    caller: Transport,
    channel: BoxCloneSyncChannel,
    request: Bytes,
    rows: u64,
) -> Outcome {
    let mut received = 0;
    let take = |batch: RecordBatch| received += batch.num_rows() as u64;
    let mut trailer = match caller {
        Some(caller) => caller.call(channel, request, take).await?,
        None => flight::call(channel, request, take).await?,
    };
    if (received, trailer.get_u64()) != (rows, rows) {
        return Err("the answer has the wrong number of rows".into());
    }
    Ok(())
}
