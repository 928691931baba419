//! Gives each distinct value a number, so that a state of the whole system is a few small integers.

use rustc_hash::FxHashMap;
use std::hash::Hash;
use std::ops::Index;
use std::rc::Rc;

pub type Id = u32;

pub struct Table<T> {
    values: Vec<Rc<T>>,
    ids: FxHashMap<Rc<T>, Id>,
}

impl<T: Eq + Hash> Table<T> {
    pub fn new() -> Table<T> {
        Table { values: Vec::new(), ids: FxHashMap::default() }
    }

    pub fn id(&mut self, value: T) -> Id {
        *self.ids.entry(Rc::new(value)).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() as Id - 1
        })
    }

    pub fn count(&self) -> usize {
        self.values.len()
    }
}

impl<T> Index<Id> for Table<T> {
    type Output = T;

    fn index(&self, id: Id) -> &T {
        &self.values[id as usize]
    }
}
