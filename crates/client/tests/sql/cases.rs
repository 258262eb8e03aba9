//! The cases of `cases.sql`, against DataFusion alone, which tries every pair of rows.

use datafusion::prelude::{SessionConfig, SessionContext};
use skyweave_client::Call;
use skyweave_query::SkyFunction;

use crate::tables::{Store, catalogs, lines, uploads};

fn plain_datafusion() -> SessionContext {
    let mut config = SessionConfig::new().with_target_partitions(1);
    config.options_mut().sql_parser.enable_ident_normalization = false;
    let plain = SessionContext::new_with_config(config);
    SkyFunction::all().for_each(|function| plain.register_udf((*function).clone()));
    for (name, rows) in catalogs().into_iter().chain(uploads()) {
        plain.register_batch(name, rows).unwrap();
    }
    plain
}

/// Each statement, and what its plan must have or, after a `!`, must not.
fn cases() -> impl Iterator<Item = (String, Vec<&'static str>)> {
    include_str!("cases.sql").split("\n\n").skip(1).map(|case| {
        let (marks, sql): (Vec<_>, Vec<_>) = case.lines().partition(|line| line.starts_with("-- "));
        let mut sql = sql.join(" ");
        for (one, other) in [("a", "b"), ("b", "a"), ("a", "c"), ("b", "c"), ("c", "a")] {
            sql = sql.replace(
                &format!("({one}~{other}"),
                &format!("({one}.ra, {one}.dec, {other}.ra, {other}.dec"),
            );
        }
        (sql, marks.iter().flat_map(|line| line[3..].split("; ")).collect())
    })
}

#[test]
fn every_case_has_the_rows_of_brute_force_and_the_plan_that_it_names() {
    let (store, plain) = (Store::new(), plain_datafusion());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let check = |sql: &str, marks: &[&str]| -> Result<(), Box<dyn std::error::Error>> {
        let mut expected =
            lines(&runtime.block_on(async { plain.sql(sql).await?.collect().await })?);
        let answer = store.ask(sql)?;
        let batches = answer.rows(Call::default()).collect::<Result<Vec<_>, _>>()?;
        assert!(batches.iter().all(|batch| batch.schema() == answer.schema()), "{sql}");
        let (mut found, counted) = (lines(&batches), answer.count(Call::default())?);
        if !marks.contains(&"in order") {
            expected.sort_unstable();
            found.sort_unstable();
        }
        let plan = store.lines(&format!("EXPLAIN {sql}"))?.join("\n");
        if found != expected || counted != found.len() as u64 {
            let first = found.iter().zip(&expected).find(|(found, expected)| found != expected);
            Err(format!(
                "{} rows, {counted} counted, {} expected; {first:?}\n{plan}",
                found.len(),
                expected.len()
            ))?;
        }
        let holds = |mark: &str| match mark.strip_prefix('!') {
            Some(absent) => !plan.contains(absent),
            None => ["in order", "empty"].contains(&mark) || plan.contains(mark),
        };
        if !marks.iter().all(|mark| holds(mark)) || found.is_empty() != marks.contains(&"empty") {
            Err(format!("{} rows, and not {marks:?}\n{plan}", found.len()))?;
        }
        Ok(())
    };
    let failures =
        cases().filter_map(|(sql, marks)| Some(format!("{sql}\n{}", check(&sql, &marks).err()?)));
    let failures: Vec<_> = failures.collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}
