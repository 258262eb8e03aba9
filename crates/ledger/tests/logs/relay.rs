//! A TCP relay in front of a member, which can hold back the bytes of either direction.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub(crate) struct Relay {
    pub(crate) address: String,
    pub(crate) pass_requests: watch::Sender<bool>,
    pub(crate) pass_answers: watch::Sender<bool>,
}

impl Relay {
    pub(crate) async fn to(member: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (pass_requests, requests) = watch::channel(true);
        let (pass_answers, answers) = watch::channel(true);
        let member = member.to_owned();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (from_client, to_client) = client.into_split();
                let (from_member, to_member) =
                    TcpStream::connect(&member).await.unwrap().into_split();
                tokio::spawn(carry(from_client, to_member, requests.clone()));
                tokio::spawn(carry(from_member, to_client, answers.clone()));
            }
        });
        Self { address, pass_requests, pass_answers }
    }
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, mut pass: watch::Receiver<bool>) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(bytes @ 1..) = from.read(&mut buffer).await {
        let held = !*pass.borrow();
        if pass.wait_for(|pass| *pass).await.is_err()
            || to.write_all(&buffer[..bytes]).await.is_err()
        {
            return;
        }
        if held {
            // Lets the member act on a late request before it learns that the client withdrew it.
            tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        }
    }
}
