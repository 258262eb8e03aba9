//! The multipart body of a request for a match, with its upload in CSV or VOTable.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::site::visit;

const CSV: &str = "ra,dec,name,mag\n0.001,0.001,\"a, b\",1e3\n,,c,\n359.9999,-0,,nan\n";
const VOTABLE: &str = "<VOTABLE><RESOURCE><TABLE>\
    <FIELD name='ra' datatype='double'/><FIELD name='dec' datatype='float' unit='deg'/>\
    <FIELD name='mag' datatype='short' arraysize='2x*'/>\
    <DATA><TABLEDATA><TR><TD>0.001</TD><TD>0.001</TD><TD>1 2</TD></TR></TABLEDATA></DATA>\
    </TABLE></RESOURCE></VOTABLE>";

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let part = |name: &str, value: &str| {
        format!("--x\r\nContent-Disposition: form-data; name={name}\r\n\r\n{value}\r\n")
    };
    let body = |(table, format)| {
        let parts = [
            part("cat1; filename=a", table),
            part("cols1", "mag,ra"),
            part("distMaxArcsec", "9.5"),
            part("RESPONSEFORMAT", format),
        ];
        (parts.concat() + "--x--\r\n").into_bytes()
    };
    [(CSV, "votable"), (CSV, "csv"), (VOTABLE, "json"), (VOTABLE, "votable")].map(body).into()
}

pub(crate) fn feed(body: &[u8]) -> bool {
    let reply = visit(async |site| {
        let head = format!(
            "POST /xmatch/api/v1/sync?REQUEST=xmatch&cat2=stars&colRA1=ra&colDec1=dec HTTP/1.1\r\n\
             Authorization: Bearer {}\r\nConnection: close\r\n\
             Content-Type: multipart/form-data; boundary=x\r\nContent-Length: {}\r\n\r\n",
            site.token,
            body.len()
        );
        let (mut link, mut reply) = (TcpStream::connect(site.http).await.unwrap(), Vec::new());
        link.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        link.read_to_end(&mut reply).await.unwrap();
        String::from_utf8_lossy(&reply).into_owned()
    });
    assert!(reply.starts_with("HTTP/1.1 ") && !reply.contains("please report"), "{reply}");
    reply.starts_with("HTTP/1.1 200")
}
