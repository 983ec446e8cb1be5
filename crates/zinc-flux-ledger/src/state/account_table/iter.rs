//! Iterator adapters for the ordered views of a table.

use std::cmp::Ordering;

/// The union of two strictly ascending iterators.
#[derive(Clone)]
pub(super) struct Union<First, Second>(pub First, pub Second);

/// Returns which of the two next items comes first in the direction of `expected_order`.
fn compare_items<T: Ord>(items: [Option<T>; 2], expected_order: Ordering) -> Ordering {
    match items {
        [Some(first), Some(second)] if first == second => Ordering::Equal,
        [Some(first), Some(second)] if first.cmp(&second) != expected_order => Ordering::Greater,
        [Some(_), _] => Ordering::Less,
        [None, _] => Ordering::Greater,
    }
}

impl<T: Ord, First, Second> Iterator for Union<First, Second>
where
    First: Iterator<Item = T> + Clone,
    Second: Iterator<Item = T> + Clone,
{
    type Item = T;

    fn next(&mut self) -> Option<T> {
        let items = [self.0.clone().next(), self.1.clone().next()];
        match compare_items(items, Ordering::Less) {
            Ordering::Less => self.0.next(),
            Ordering::Equal => self.0.next().and(self.1.next()),
            Ordering::Greater => self.1.next(),
        }
    }
}

impl<T: Ord, First, Second> DoubleEndedIterator for Union<First, Second>
where
    First: DoubleEndedIterator<Item = T> + Clone,
    Second: DoubleEndedIterator<Item = T> + Clone,
{
    fn next_back(&mut self) -> Option<T> {
        let items = [self.0.clone().next_back(), self.1.clone().next_back()];
        match compare_items(items, Ordering::Greater) {
            Ordering::Less => self.0.next_back(),
            Ordering::Equal => self.0.next_back().and(self.1.next_back()),
            Ordering::Greater => self.1.next_back(),
        }
    }
}

/// An iterator whose length the caller knows.
#[derive(Clone)]
pub(super) struct Counted<Items> {
    pub items: Items,
    pub remaining_count: usize,
}

impl<Items: Iterator> Iterator for Counted<Items> {
    type Item = Items::Item;

    fn next(&mut self) -> Option<Self::Item> {
        self.items.next().inspect(|_| self.remaining_count -= 1)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.remaining_count, Some(self.remaining_count))
    }
}

impl<Items: DoubleEndedIterator> DoubleEndedIterator for Counted<Items> {
    fn next_back(&mut self) -> Option<Self::Item> {
        (self.items.next_back()).inspect(|_| self.remaining_count -= 1)
    }
}

impl<Items: Iterator> ExactSizeIterator for Counted<Items> {}
