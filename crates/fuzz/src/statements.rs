//! Statements that are grammatical and make no sense, over catalogs and uploads with odd columns.

use arbitrary::{Result, Unstructured};
use skyweave_protocol::{Run, Want};
use skyweave_query::{Language, Statement};

use crate::requests::table;
use crate::site::visit;
use crate::succeeded;

/// A grammar. Each capital stands for one of the forms in its list, of which the first ones end soonest.
const SELECTS: &[&str] = &[
    "select id, ra, dec, name as x from stars",
    "select a.id, a.ra, a.dec, V as x from T a where C",
    "select distinct a.id, a.ra, a.dec, V as x from T a order by x limit N offset N",
    "select min(a.id) as id, A as ra, A as dec, count(*) as x from T a group by V",
    "select a.id, a.ra, a.dec, W as x from T a",
    "select a.id, b.ra, b.dec, V as x from T a J T b on D",
    "select a.id, b.ra, b.dec, b.x from T a J (S) b on D and a.id <> b.id and C",
    "select a.id, b.ra, b.dec, V as x from T a J T b on V = b.id",
    "select a.id, a.ra, a.dec, V as x from T a where E (select 1 from T b where D)",
    "select a.id, a.ra, a.dec, V as x from T a where C or E (select 1 from T b where D)",
    "select a.id, a.ra, a.dec, V as x from T a where a.id not in (select x from (S))",
    "(S) union all (S)",
    "(S) except (S)",
    "select top N a.id, a.ra, a.dec, V as x from T a where C offset N",
];
const TABLES: &[&str] = &["stars", "up", "stars", "(S)"];
const JOINS: &[&str] = &["join", "left join", "right join", "full join"];
const EXISTENCE: &[&str] = &["exists", "not exists"];
const DISTANCES: &[&str] = &[
    "separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= 6",
    "separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= N",
    "N > distance(b.ra, b.dec, a.ra, a.dec) * N",
    "in_cone(V, a.dec, b.ra, b.dec, N)",
    "N = contains(point('', a.ra, a.dec), circle(point(b.ra, b.dec), N))",
];
const CONDITIONS: &[&str] = &[
    "true",
    "a.dec between N and N",
    "V < V",
    "V in (V, N)",
    "not C",
    "V is null",
    "in_cone(a.ra, a.dec, N, N, N)",
    "in_box(a.ra, a.dec, N, N, N, N)",
    "in_polygon(a.ra, a.dec, N, N, N, N, V, N)",
    "in_moc(a.ra, a.dec, '0/4')",
    "healpix(N, a.ra, a.dec) = N",
    "intersects(box(N, N, N, N), point(V, a.dec)) = 1",
];
const VALUES: &[&str] = &[
    "a.id",
    "a.ra",
    "N",
    "a.x",
    "V + V",
    "V / V",
    "V % V",
    "V << V",
    "- V",
    "round(V, N)",
    "power(V, V)",
    "coalesce(V, V)",
    "cast(V as decimal(38, 9))",
    "cast(V as timestamp)",
    "substr(cast(V as varchar), N, N)",
    "case when C then V end",
    "distance(V, V, V, V)",
    "(select max(x) from (S))",
    "V || mod(V, coord2(point(V, V)))",
];
const AGGREGATES: &[&str] =
    &["avg(V)", "sum(V)", "count(distinct V)", "median(V)", "stddev(V)", "max(V)"];
const WINDOWS: &[&str] = &[
    "rank() over (order by V)",
    "lag(V, N) over ()",
    "ntile(N) over ()",
    "A over (partition by V)",
];
const NUMBERS: &[&str] =
    &["0", "1", "2", "0.01", "5", "90", "-1", "1e999", "1e-320", "9223372036854775807", "null"];

pub(crate) fn feed(input: &[u8]) -> bool {
    let mut bytes = Unstructured::new(input);
    let upload = table(&mut bytes).unwrap();
    let want = *bytes.choose(&[Want::Rows, Want::Rows, Want::Count, Want::Survey]).unwrap();
    let text = expand(bytes.choose(&["S", "S", "S", "explain S"]).unwrap(), &mut bytes, 4).unwrap();
    let is_adql = ["top ", "point("].iter().any(|word| text.contains(word));
    let language = if is_adql { Language::Adql } else { Language::Sql };
    let statement = Statement { uploads: vec!["up".into()], language, ..Statement::new(&text) };
    let outcome = visit(async |site| site.answer(Run::new(statement, want), vec![upload]).await);
    succeeded(outcome.map_err(|error| error.within(text)))
}

fn expand(form: &str, bytes: &mut Unstructured<'_>, depth: u8) -> Result<String> {
    let mut text = String::new();
    for letter in form.chars() {
        let forms = match letter {
            'S' => SELECTS,
            'T' => TABLES,
            'J' => JOINS,
            'E' => EXISTENCE,
            'D' => DISTANCES,
            'C' => CONDITIONS,
            'V' => VALUES,
            'A' => AGGREGATES,
            'W' => WINDOWS,
            'N' => NUMBERS,
            _ => {
                text.push(letter);
                continue;
            }
        };
        let choices = match letter {
            'N' => forms.len(),
            _ if depth == 0 => 1,
            'V' if bytes.ratio(1, 2)? => 3,
            _ => forms.len(),
        };
        text += &expand(bytes.choose(&forms[..choices])?, bytes, depth.saturating_sub(1))?;
    }
    Ok(text)
}
