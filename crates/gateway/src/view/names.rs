//! Checking the names of catalogs and batches, and finding what they meant at a version.

use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, State, Version};

/// Succeeds if a catalog may have this name.
pub(crate) fn check_catalog_name(catalog: &str) -> Result<()> {
    let is_plain = |c: char| c.is_alphanumeric() || "_-.+".contains(c);
    let (user, own) = skyweave_ledger::split_name(catalog);
    let is_user = |user: &str| {
        skyweave_ledger::check_user_name(user).is_ok() && !user.contains(['/', '\\', '"'])
    };
    if own.len() > 128
        || !user.is_none_or(is_user)
        || !own.chars().all(is_plain)
        || !own.contains(char::is_alphanumeric)
        || catalog.starts_with('.')
    {
        return Err(invalid!(
            "'{catalog}' cannot name a catalog; use up to 128 letters, digits and _-.+"
        ));
    }
    Ok(())
}

pub(crate) fn check_names(catalog: &str, key: &str) -> Result<()> {
    check_catalog_name(catalog)?;
    if !(1..=1024).contains(&key.len()) {
        return Err(invalid!("the key is {} bytes long; give one of 1 to 1024", key.len()));
    }
    Ok(())
}

/// The catalog called `name` as the batch with `key` is matched with it: at the batch's own version.
pub(crate) fn catalog_for_batch<'a>(
    state: &'a State,
    name: &str,
    key: &str,
    version: Version,
) -> Result<&'a Catalog> {
    state.catalogs.at(name, version).map_err(|_| {
        Error::NotFound(format!(
            "batch '{key}' is stored at version {version}, and there was no catalog '{name}' then; \
             check the name or, if that catalog came later, search for the batch's rows and match those"
        ))
    })
}
