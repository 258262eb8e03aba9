//! What a document defines in one place and its FIELDs refer to by ID: nulls and frames.

use std::collections::HashMap;
use std::io::Read;

use skyweave_batch::Remarks;
use skyweave_error::Result;

use super::field::Column;
use super::flawed;
use super::xml::{Tag, Xml};
use crate::frames::{OtherFrame, mark_epoch};
use crate::text::decode;

const LONGEST_ID_BYTES: usize = 200;

/// The definitions that have been passed so far.
#[derive(Default)]
pub(super) struct Definitions {
    /// The null of each VALUES element that has an ID.
    nulls: HashMap<String, Option<String>>,
    /// The frame of each COOSYS, unless it can be taken for ICRS.
    frames: HashMap<String, Option<OtherFrame>>,
    /// The epoch of each COOSYS that has one.
    epochs: HashMap<String, String>,
    /// Leads from the ID of a GROUP, or of a FIELD that a GROUP or a COOSYS lists, towards a COOSYS.
    links: HashMap<String, String>,
    /// Where the GROUP or the COOSYS that is now open leads.
    enclosing: Option<String>,
    /// What the free text outside the FIELDs speaks of.
    pub(super) remarks: Remarks,
    is_in_field: bool,
}

impl Definitions {
    /// Reads the next tag, and notes what it defines.
    pub(super) fn next<'xml>(&mut self, xml: &'xml mut Xml<impl Read>) -> Result<Tag<'xml>> {
        xml.next()?;
        self.hear(xml);
        let owned = |name| xml.attribute(name).map(str::to_owned);
        match xml.tag() {
            Tag::Open(b"VALUES") => self.nulls.extend(owned("ID").map(|id| (id, owned("null")))),
            Tag::Open(b"COOSYS") => {
                let frame = OtherFrame::new(xml.attribute("system"), xml.attribute("equinox"));
                self.frames.insert(owned("ID").unwrap_or_default(), frame);
                self.epochs
                    .extend(owned("epoch").map(|epoch| (owned("ID").unwrap_or_default(), epoch)));
                self.enclosing = owned("ID");
            }
            Tag::Open(b"GROUP") => {
                self.links.extend(owned("ID").zip(owned("ref")));
                self.enclosing = owned("ref");
            }
            Tag::Open(b"FIELDref") => {
                // Each FIELDref gets a copy, so a very long ID could fill the memory.
                let enclosing = self.enclosing.as_ref().filter(|id| id.len() <= LONGEST_ID_BYTES);
                self.links.extend(owned("ref").zip(enclosing.cloned()));
            }
            Tag::Close(b"COOSYS" | b"GROUP") => self.enclosing = None,
            _ => {}
        }
        Ok(xml.tag())
    }

    /// Notes the free text that ends at the tag which was last read.
    fn hear(&mut self, xml: &Xml<impl Read>) {
        if !self.is_in_field {
            [&xml.text, &xml.comments]
                .into_iter()
                .for_each(|text| self.remarks.hear(&decode(text)));
        }
        match xml.tag() {
            Tag::Open(b"FIELD") => self.is_in_field = true,
            Tag::Close(b"FIELD") => self.is_in_field = false,
            Tag::Open(b"INFO" | b"PARAM") => {
                let [name, value] =
                    ["name", "value"].map(|key| xml.attribute(key).unwrap_or_default());
                self.remarks.hear(&format!("{name}: {value}"));
            }
            _ => {}
        }
    }

    /// Forgets the frames so far, so that they do not count as remarks.
    pub(super) fn forget_frames(&mut self) {
        self.frames.clear();
    }

    /// The remarks, among which each frame counts too. One that no column refers to may be meant for any.
    pub(super) fn remarks_with_frames(&self) -> Remarks {
        let mut remarks = self.remarks.clone();
        self.frames.values().flatten().for_each(|frame| remarks.hear(frame.topic().name()));
        remarks
    }

    /// Whether any of `columns` refers to a frame here that cannot be taken for ICRS.
    pub(super) fn has_other_frame_for(&self, columns: &[Column]) -> bool {
        columns.iter().any(|column| self.frame_of(column).is_some_and(Option::is_some))
    }

    fn frame_of(&self, column: &Column) -> Option<&Option<OtherFrame>> {
        self.referred_to(column, &self.frames)
    }

    /// What `of_each` COOSYS has for the one that `column` refers to.
    fn referred_to<'a, T>(
        &self,
        column: &Column,
        of_each: &'a HashMap<String, T>,
    ) -> Option<&'a T> {
        let find = |id: &String| of_each.get(id).or_else(|| of_each.get(self.links.get(id)?));
        [&column.reference, &column.id].into_iter().flatten().find_map(find)
    }

    /// Gives a table's columns the nulls and the frames that they refer to.
    pub(super) fn apply(&self, columns: &mut [Column]) -> Result<()> {
        let mut is_any_frame_used = false;
        for column in columns.iter_mut() {
            if let Some(id) = &column.values_reference {
                let null = self.nulls.get(id).ok_or_else(|| {
                    flawed(format_args!("has no VALUES with the ID `{id:.200}`; mend its ref"))
                })?;
                null.as_ref().inspect(|word| column.set_null(word));
            }
            mark_epoch(
                self.referred_to(column, &self.epochs).map(String::as_str),
                &mut column.field,
            );
            if let Some(frame) = self.frame_of(column) {
                is_any_frame_used = true;
                frame.as_ref().inspect(|frame| frame.mark(&mut column.field));
            }
        }
        // A column whose frame is declared is not doubted for it, but may be the one that a remark is about.
        let is_understood = self.frames.len() == 1 && !is_any_frame_used;
        let (declared, open): (Vec<_>, Vec<_>) =
            columns.iter_mut().partition(|column| is_understood || self.frame_of(column).is_some());
        let mut own = Vec::from_iter(declared.iter().map(|column| column.field.clone()));
        let remarks =
            if is_any_frame_used { self.remarks.clone() } else { self.remarks_with_frames() };
        remarks.mark_table(open.into_iter().map(|column| &mut column.field).chain(&mut own));
        self.remarks
            .clone()
            .without_frames()
            .mark_table(declared.into_iter().map(|it| &mut it.field));
        // Older documents have a single COOSYS, and leave it understood that it is the table's.
        if is_understood {
            let epoch = self.epochs.values().next().map(String::as_str);
            columns.iter_mut().for_each(|column| mark_epoch(epoch, &mut column.field));
        }
        if let ([Some(frame)], false) =
            (&Vec::from_iter(self.frames.values())[..], is_any_frame_used)
        {
            columns.iter_mut().for_each(|column| frame.mark_by_default(&mut column.field));
        }
        Ok(())
    }
}
