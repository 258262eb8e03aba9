//! What a token does and does not let its holder do.

use std::fs;

use skyweave_error::{Error, Result};
use skyweave_security::Right::{Admin, Ingest, Read};
use skyweave_security::{GatewaySecrets, Principal, Tokens, check_purpose, create_secrets, narrow};
use tempfile::TempDir;

fn cluster() -> (TempDir, Tokens) {
    let dir = TempDir::new().unwrap();
    create_secrets(dir.path(), &[]).unwrap();
    let tokens = GatewaySecrets::load(dir.path()).unwrap().tokens();
    (dir, tokens)
}

fn is_denied(outcome: Result<Principal>, reason: &str) -> bool {
    matches!(outcome, Err(Error::Denied(text)) if text.contains(reason) && !text.contains("sw2."))
}

#[test]
fn only_admin_implies_other_rights() {
    let (_dir, tokens) = cluster();
    for (held, allowed) in [
        (&[Read][..], &[Read][..]),
        (&[Ingest], &[Ingest]),
        (&[Read, Ingest], &[Read, Ingest]),
        (&[Admin], &[Read, Ingest, Admin]),
    ] {
        let token = tokens.issue("vera@example.org", held).unwrap();
        assert_eq!(tokens.identify(Some(&token)).unwrap().user, "vera@example.org");
        for needs in [Read, Ingest, Admin] {
            let outcome = tokens.check(Some(&token), needs);
            if allowed.contains(&needs) {
                assert_eq!(outcome.unwrap().user, "vera@example.org");
            } else {
                assert!(is_denied(outcome, &format!("lacks the {needs} right")));
            }
        }
    }
}

#[test]
fn changing_adding_or_dropping_any_character_makes_a_token_bad() {
    let (_dir, tokens) = cluster();
    let token = tokens.issue("v?~>>>a", &[Read]).unwrap();
    assert!(token.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)));
    for at in 0..=token.len() {
        let (head, tail) = token.split_at(at);
        let rest = tail.get(1..).unwrap_or_default();
        let edits = ('\0'..='ÿ')
            .flat_map(|new| [format!("{head}{new}{rest}"), format!("{head}{new}{tail}")]);
        for edit in edits.chain([format!("{head}{rest}")]).filter(|edit| *edit != token) {
            assert!(is_denied(tokens.identify(Some(&edit)), "is bad"), "{edit}");
        }
    }
}

#[test]
fn a_missing_token_and_another_clusters_are_denied() {
    let (_dir, tokens) = cluster();
    let foreign = cluster().1.issue("vera", &[Admin]).unwrap();
    assert!(is_denied(tokens.check(Some(&foreign), Read), "is bad"));
    assert!(is_denied(tokens.check(None, Read), "is missing"));
    assert!(is_denied(tokens.identify(Some("")), "is missing"));
}

#[test]
fn revoking_takes_effect_at_once_and_for_that_user_only() {
    let (dir, tokens) = cluster();
    let [vera, ver] = ["vera", "ver"].map(|user| tokens.issue(user, &[Admin]).unwrap());
    fs::write(dir.path().join("gateway/revoked"), "fritz\r\n vera \n").unwrap();
    assert!(is_denied(tokens.check(Some(&vera), Read), "is revoked"));
    assert!(is_denied(tokens.identify(Some(&vera)), "is revoked"));
    assert!(tokens.issue("vera", &[Read]).is_err());
    assert!(tokens.check(Some(&ver), Read).is_ok());
}

#[test]
fn the_first_name_is_revoked_however_an_editor_has_encoded_the_list() {
    let (dir, tokens) = cluster();
    let token = tokens.issue("vera", &[Read]).unwrap();
    let lists: [&[u8]; 3] = [b"\xef\xbb\xbfvera\r\n", b"\xff\xfev\0e\0r\0a\0", b"v\0e\0r\0a\0"];
    for list in lists {
        fs::write(dir.path().join("gateway/revoked"), list).unwrap();
        assert!(tokens.identify(Some(&token)).is_err(), "{list:?}");
    }
}

#[test]
fn an_unreadable_list_of_the_revoked_admits_nobody() {
    let (dir, tokens) = cluster();
    let token = tokens.issue("vera", &[Read]).unwrap();
    fs::create_dir(dir.path().join("gateway/revoked")).unwrap();
    assert!(matches!(tokens.identify(Some(&token)), Err(Error::Unavailable(_))));
}

#[test]
fn a_token_needs_a_right_and_a_name_that_can_be_revoked() {
    let (_dir, tokens) = cluster();
    for user in ["", "vera rubin", "vera\n", &"v".repeat(129)] {
        assert!(matches!(tokens.issue(user, &[Read]), Err(Error::InvalidInput(_))), "{user}");
    }
    assert!(tokens.issue("vera", &[]).is_err());
}

#[test]
fn a_narrowed_token_serves_one_purpose_and_cannot_be_altered() {
    let (_dir, tokens) = cluster();
    let whole = tokens.issue("vera", &[Admin]).unwrap();
    let token = narrow(&whole, b"this").unwrap();
    let serves = |token: &str, purpose: Option<&[u8]>| {
        tokens
            .recognise(Some(token))
            .and_then(|holder| check_purpose(token, &holder, purpose))
            .is_ok()
    };
    assert!(serves(&token, Some(b"this")) && serves(&whole, Some(b"this")));
    assert!(!serves(&token, Some(b"that")) && !serves(&token, None));
    assert_eq!(narrow(&token, b"that"), None);
    for place in 0..token.len() {
        let other = if &token[place..=place] == "A" { "B" } else { "A" };
        for altered in [&token[..place], &[&token[..place], other, &token[place + 1..]].concat()] {
            assert!(tokens.recognise(Some(altered)).is_err(), "{altered}");
        }
    }
}
