//! Raw Flight SQL: commands, handles and tickets that no driver would send, and damaged parameters.
//!
//! An input is a command, which is sent to every method that takes one, and then the header and the
//! body of each message of parameters, with a mark between them.

use std::sync::Arc;

use arrow::array::{ArrayRef, Date32Array, Float64Array, RecordBatch, StringViewArray};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::sql::{
    ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, Any,
    CommandGetSqlInfo, CommandGetTables, CommandPreparedStatementQuery, CommandStatementQuery,
    DoPutPreparedStatementResult, ProstMessageExt,
};
use arrow_flight::utils::batches_to_flight_data;
use arrow_flight::{Action, FlightData, FlightDescriptor, Ticket};
use futures::stream::{self, TryStreamExt};
use prost::Message;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Channel;
use tonic::{Code, Request, Status};

use crate::parcels::MARK;
use crate::site::{Site, visit};
use crate::split;

const SELECT: &str = "SELECT id, name FROM stars WHERE ra < 0.01";
const WITH_PARAMETERS: &str = "SELECT id, $3 FROM stars WHERE ra < $1 AND name <> $2";

struct Bearer(String);

impl Interceptor for Bearer {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        let bearer = format!("Bearer {}", self.0).parse().unwrap();
        request.metadata_mut().insert("authorization", bearer);
        Ok(request)
    }
}

struct Driver(FlightServiceClient<InterceptedService<Channel, Bearer>>);

impl Driver {
    fn of(site: &Site) -> Self {
        let bearer = Bearer(site.token.clone());
        Self(FlightServiceClient::with_interceptor(site.channel.clone(), bearer))
    }

    /// The command that executes the statement which `request` prepares.
    async fn prepare(&mut self, request: &[u8]) -> Result<Vec<u8>, Status> {
        let action = Action::new("CreatePreparedStatement", request.to_vec());
        let reply = self.0.do_action(action).await?.into_inner().message().await?.unwrap();
        let prepared: ActionCreatePreparedStatementResult =
            Any::decode(reply.body).unwrap().unpack().unwrap().unwrap();
        let prepared_statement_handle = prepared.prepared_statement_handle;
        Ok(encoded(&CommandPreparedStatementQuery { prepared_statement_handle }))
    }

    async fn ticket(&mut self, command: &[u8]) -> Result<Vec<u8>, Status> {
        let info = self.0.get_flight_info(FlightDescriptor::new_cmd(command.to_vec())).await?;
        Ok(info.into_inner().endpoint.remove(0).ticket.unwrap().ticket.into())
    }

    async fn read(&mut self, ticket: &[u8]) -> Result<(), Status> {
        let messages = self.0.do_get(Ticket::new(ticket.to_vec())).await?.into_inner();
        messages.try_for_each(async |_| Ok(())).await
    }

    async fn execute(&mut self, command: &[u8]) -> Result<(), Status> {
        let ticket = self.ticket(command).await?;
        self.read(&ticket).await
    }

    async fn execute_with(&mut self, command: &[u8], parts: &[&[u8]]) -> Result<(), Status> {
        let message = |parts: &[&[u8]]| FlightData {
            data_header: parts[0].to_vec().into(),
            ..FlightData::new().with_data_body(parts[1..].concat())
        };
        let first = FlightData::new().with_descriptor(FlightDescriptor::new_cmd(command.to_vec()));
        let messages: Vec<_> = [first].into_iter().chain(parts.chunks(2).map(message)).collect();
        let reply = self.0.do_put(stream::iter(messages)).await?.into_inner().message().await?;
        let bound = DoPutPreparedStatementResult::decode(reply.unwrap().app_metadata).unwrap();
        let prepared_statement_handle = bound.prepared_statement_handle.unwrap();
        self.execute(&encoded(&CommandPreparedStatementQuery { prepared_statement_handle })).await
    }
}

fn encoded(command: &impl ProstMessageExt) -> Vec<u8> {
    command.as_any().encode_to_vec()
}

pub(crate) fn feed(input: &[u8]) -> bool {
    let parts = split(input, MARK);
    let outcomes = visit(async |site| {
        let mut driver = Driver::of(site);
        [
            driver.prepare(parts[0]).await.map(drop),
            driver.read(parts[0]).await,
            driver.execute(parts[0]).await,
            driver.execute_with(parts[0], &parts[1..]).await,
        ]
    });
    for refusal in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
        let plain = [Code::InvalidArgument, Code::NotFound, Code::Unimplemented];
        assert!(plain.contains(&refusal.code()), "{refusal}");
    }
    outcomes.iter().any(Result::is_ok)
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let query = encoded(&CommandStatementQuery { query: SELECT.into(), transaction_id: None });
    let prepare = encoded(&ActionCreatePreparedStatementRequest {
        query: WITH_PARAMETERS.into(),
        transaction_id: None,
    });
    let (ticket, prepared) = visit(async |site| {
        let mut driver = Driver::of(site);
        (driver.ticket(&query).await.unwrap(), driver.prepare(&prepare).await.unwrap())
    });
    let row = RecordBatch::try_from_iter([
        ("1", Arc::new(Float64Array::from(vec![0.5])) as ArrayRef),
        ("2", Arc::new(StringViewArray::from(vec!["longer than its view"]))),
        ("3", Arc::new(Date32Array::from(vec![20_000]))),
    ]);
    let messages = row.and_then(|row| batches_to_flight_data(&row.schema(), vec![row])).unwrap();
    let parts = messages.into_iter().flat_map(|message| [message.data_header, message.data_body]);
    let bind = [prepared.into()].into_iter().chain(parts).collect::<Vec<_>>().join(MARK);
    let tables = CommandGetTables {
        table_name_filter_pattern: Some("s_a%".into()),
        include_schema: true,
        ..CommandGetTables::default()
    };
    let facts = CommandGetSqlInfo { info: vec![0, 3] };
    let mut seeds = vec![query, prepare, ticket, encoded(&tables), encoded(&facts)];
    // Most of what can go wrong is in the parameters.
    seeds.resize(10, bind);
    seeds
}
