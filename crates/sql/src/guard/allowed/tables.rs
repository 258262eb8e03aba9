//! What a `FROM` may read, and how it may join it.

use datafusion::sql::sqlparser::ast::{
    Join, JoinConstraint, JoinOperator, TableAlias, TableAliasColumnDef, TableFactor,
    TableWithJoins,
};
use skyweave_error::{Result, invalid};

use super::{LEAVE_OUT, refuse, refuse_any, refuse_text};

const SAMPLE: &str = "write a condition such as 'id % 100 = 0'";

pub(super) fn check_table(table: &TableFactor) -> Result<()> {
    match table {
        TableFactor::Table {
            name: _,
            alias,
            args: None,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } => {
            refuse_any([
                (!with_hints.is_empty() || !index_hints.is_empty(), "hint on a table", LEAVE_OUT),
                (version.is_some(), "version of one table", "give the statement a version"),
                (*with_ordinality, "WITH ORDINALITY", "select 'row_number() OVER (ORDER BY id)'"),
                (!partitions.is_empty(), "PARTITION of a table", "write a condition"),
                (json_path.is_some(), "path into a table", LEAVE_OUT),
                (sample.is_some(), "TABLESAMPLE", SAMPLE),
            ])?;
            alias.iter().try_for_each(check_alias)
        }
        TableFactor::Derived { lateral, subquery: _, alias, sample } => {
            refuse_any([
                (*lateral, "LATERAL", "write the condition in the join's ON"),
                (sample.is_some(), "TABLESAMPLE", SAMPLE),
            ])?;
            alias.iter().try_for_each(check_alias)
        }
        TableFactor::NestedJoin { table_with_joins, alias } => {
            // It would have the columns of a `USING` twice.
            refuse_any([(alias.is_some(), "name for a join in brackets", "write a subquery")])?;
            check_joins(table_with_joins)
        }
        _ => Err(invalid!(
            "there are no table functions or pivots; read a catalog, an upload or a subquery"
        )),
    }
}

pub(super) fn check_alias(alias: &TableAlias) -> Result<()> {
    let TableAlias { explicit: _, name: _, columns, at } = alias;
    let has_type = |TableAliasColumnDef { name: _, data_type }: &_| data_type.is_some();
    refuse_any([
        (columns.iter().any(has_type), "type among a table's column names", "write a CAST"),
        (at.is_some(), "AT after a table", LEAVE_OUT),
    ])
}

pub(super) fn check_joins(TableWithJoins { relation: _, joins }: &TableWithJoins) -> Result<()> {
    joins.iter().try_for_each(check_join)
}

fn check_join(join: &Join) -> Result<()> {
    use {JoinConstraint as C, JoinOperator as J};
    let Join { relation: _, global, join_operator } = join;
    refuse_any([(*global, "GLOBAL JOIN", "write JOIN")])?;
    match join_operator {
        J::CrossJoin(C::None) => Ok(()),
        J::Join(how) | J::Inner(how) => match how {
            C::On(_) | C::Using(_) | C::Natural | C::None => Ok(()),
        },
        J::Left(C::Using(_) | C::Natural) | J::LeftOuter(C::Using(_) | C::Natural) => Ok(()),
        J::Left(how)
        | J::LeftOuter(how)
        | J::Right(how)
        | J::RightOuter(how)
        | J::FullOuter(how) => {
            match how {
                C::On(_) => Ok(()),
                C::None => refuse("outer join without a condition", "write 'ON a.id = b.id'"),
                // The shared column would be taken from the left side, which may have no row.
                C::Using(_) | C::Natural => Err(invalid!(
                    "a RIGHT or FULL join cannot be NATURAL or have USING; write 'ON a.id = b.id'"
                )),
            }
        }
        J::LeftSemi(C::On(_) | C::Using(_))
        | J::LeftAnti(C::On(_) | C::Using(_))
        | J::RightSemi(C::On(_) | C::Using(_))
        | J::RightAnti(C::On(_) | C::Using(_)) => Ok(()),
        _ => refuse_text(
            &join.to_string().trim(),
            "write JOIN or LEFT JOIN with ON, or EXISTS or NOT EXISTS",
        ),
    }
}
