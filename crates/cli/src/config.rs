//! `--config FILE`: a server's options in TOML, turned into the flags that were not given.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use skyweave_error::{Result, invalid};
use toml::{Table, Value};

/// `arguments`, followed by whatever the file that they name has to add.
pub(crate) fn complete(program: Command, mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    // Required options may be missing so far. Any real mistake is reported by the second parse.
    let given = program.clone().ignore_errors(true).try_get_matches_from(&arguments).ok();
    if let Some((name, given)) = given.as_ref().and_then(ArgMatches::subcommand)
        && let Some(command) = program.find_subcommand(name)
        && let Ok(Some(path)) = given.try_get_one::<PathBuf>("config")
    {
        let flags = flags(path, command, given).map_err(|error| error.within(path.display()))?;
        arguments.extend(flags.into_iter().map(OsString::from));
    }
    Ok(arguments)
}

fn flags(path: &Path, command: &Command, given: &ArgMatches) -> Result<Vec<String>> {
    let text = fs::read_to_string(path).map_err(|cause| invalid!("{cause}; check the path"))?;
    let table: Table = text.parse().map_err(|cause| invalid!("{cause}"))?;
    let mut flags = Vec::new();
    for (key, value) in table {
        let name = key.replace('_', "-");
        let option = command.get_arguments().find(|option| option.get_long() == Some(&name));
        let option = option.ok_or_else(|| {
            invalid!("there is no option '{key}'; see `skyweave {} --help`", command.get_name())
        })?;
        if given.value_source(option.get_id().as_str()) == Some(ValueSource::CommandLine) {
            continue;
        }
        for value in value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice) {
            flags.push(match value {
                Value::Boolean(false) => continue,
                Value::Boolean(true) => format!("--{name}"),
                Value::String(text) => format!("--{name}={text}"),
                Value::Integer(number) => format!("--{name}={number}"),
                Value::Float(number) => format!("--{name}={number}"),
                _ => return Err(invalid!("cannot use '{key}'; give text, a number or a list")),
            });
        }
    }
    Ok(flags)
}
