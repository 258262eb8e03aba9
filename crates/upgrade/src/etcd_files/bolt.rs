//! Walking a bbolt file, the B+ tree that holds etcd's keys, and trusting none of its bytes.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::{damage, require};

/// The size of a page's header, of each of its elements, and of a bucket's header.
const HEADER_BYTES: usize = 16;
const BRANCH: usize = 1;
const LEAF: usize = 2;

type Visit<'a> = dyn FnMut(&[u8], &[u8], &[u8]) -> io::Result<()> + 'a;

/// Shows `visit` the bucket, key and value of every pair, in order.
pub(super) fn walk(path: &Path, visit: &mut Visit) -> io::Result<()> {
    let file = File::open(path)?;
    let first = Head::read(&file, 0)?;
    let second = Head::read(&file, first.page_bytes)?;
    let head = if first.transaction > second.transaction { first } else { second };
    let root = head.root;
    Walk { file, head, visited: HashSet::new(), visit }.page(root, None, &mut Vec::new())
}

/// One of the two pages that commits take turns to write, and the only ones with a checksum.
struct Head {
    page_bytes: usize,
    root: usize,
    pages: usize,
    transaction: usize,
}

impl Head {
    fn read(file: &File, offset: usize) -> io::Result<Self> {
        let mut bytes = [0; 64];
        file.read_exact_at(&mut bytes, (offset + HEADER_BYTES) as u64)?;
        let fnv = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
        let checksum = bytes[..56].iter().fold(0xcbf2_9ce4_8422_2325, fnv);
        require(bytes[56..] == checksum.to_le_bytes(), "the database's head fails its checksum")?;
        Ok(Self {
            page_bytes: number(&bytes, 8, 4)?,
            root: number(&bytes, 16, 8)?,
            pages: number(&bytes, 40, 8)?,
            transaction: number(&bytes, 48, 8)?,
        })
    }
}

struct Walk<'a, 'b> {
    file: File,
    head: Head,
    visited: HashSet<usize>,
    visit: &'a mut Visit<'b>,
}

impl Walk<'_, '_> {
    /// Outside any `bucket`, the pairs are the buckets. No key may be less than the `least`.
    fn page(&mut self, id: usize, bucket: Option<&[u8]>, least: &mut Vec<u8>) -> io::Result<()> {
        let Head { page_bytes, pages, .. } = self.head;
        require(id < pages, "a page of the database is out of bounds")?;
        let (mut header, offset) = ([0; HEADER_BYTES], (id * page_bytes) as u64);
        self.file.read_exact_at(&mut header, offset)?;
        let last = id + number(&header, 12, 4)?;
        let is_own = last < pages && (id..=last).all(|part| self.visited.insert(part));
        require(is_own && number(&header, 0, 8)? == id, "a page of the database is out of place")?;
        let mut page = vec![0; (last + 1 - id) * page_bytes];
        self.file.read_exact_at(&mut page, offset)?;
        self.elements(&page, bucket, least)
    }

    fn elements(
        &mut self,
        page: &[u8],
        bucket: Option<&[u8]>,
        least: &mut Vec<u8>,
    ) -> io::Result<()> {
        let kind = number(page, 8, 2)?;
        require(kind == BRANCH || kind == LEAF, "a page of the database is of no known kind")?;
        let count = number(page, 10, 2)?;
        // Keys and values follow the elements with no gaps, so a wrong count or length shows.
        let mut next = (1 + count) * HEADER_BYTES;
        require(count > 0 || page.len() == next, "a page of the database is empty")?;
        for element in (1..=count).map(|place| place * HEADER_BYTES) {
            let field = |place: usize| number(page, element + 4 * place, 4);
            let is_leaf = usize::from(kind == LEAF);
            let start = element + field(is_leaf)?;
            let key = part(page, start, field(is_leaf + 1)?)?;
            require(start == next, "a page of the database has a gap")?;
            next += key.len();
            // A branch has the first key of each of its pages.
            let is_named = element == HEADER_BYTES && !least.is_empty();
            let is_in_order = if is_named { key == &**least } else { key >= &**least };
            require(is_in_order, "the database's keys are out of order")?;
            key.clone_into(least);
            if kind == BRANCH {
                self.page(number(page, element + 8, 8)?, bucket, least)?;
                continue;
            }
            // The next key must be greater, and this is the first that is.
            least.push(0);
            require(field(0)? == usize::from(bucket.is_none()), "a bucket is out of place")?;
            let value = part(page, next, field(3)?)?;
            next += value.len();
            match bucket {
                Some(bucket) => (self.visit)(bucket, key, value)?,
                None => self.bucket(key, value)?,
            }
        }
        Ok(())
    }

    fn bucket(&mut self, name: &[u8], value: &[u8]) -> io::Result<()> {
        let inline_page = value.get(HEADER_BYTES..).unwrap_or_default();
        match number(value, 0, 8)? {
            0 => self.elements(inline_page, Some(name), &mut Vec::new()),
            root => self.page(root, Some(name), &mut Vec::new()),
        }
    }
}

fn part(bytes: &[u8], start: usize, length: usize) -> io::Result<&[u8]> {
    bytes.get(start..start + length).ok_or_else(|| damage("a page of the database overflows"))
}

fn number(bytes: &[u8], start: usize, length: usize) -> io::Result<usize> {
    let little_endian = part(bytes, start, length)?.iter().rev();
    Ok(little_endian.fold(0, |number, byte| number << 8 | usize::from(*byte)))
}
