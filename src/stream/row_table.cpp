#include "stream/row_table.h"

#include <algorithm>
#include <utility>

namespace freezeframe {
namespace {

constexpr std::size_t rows_per_page_max = 8;

bool same_streams(const Row& a, const Row& b) {
  return std::ranges::equal(a.entries, b.entries, {}, &Row::Entry::stream, &Row::Entry::stream);
}

// Within an epoch a replica's counters only rise, so the order of arrival does not matter.
void merge(Row& into, const Row& row) {
  for (std::size_t i = 0; i < row.entries.size(); ++i) {
    if (row.entries[i].held <= into.entries[i].held) continue;
    into.entries[i].held = row.entries[i].held;
    into.entries[i].sum = row.entries[i].sum;
  }
  into.sealed = std::max(into.sealed, row.sealed);
  into.clock = row.clock;
}

}  // namespace

Row only_entry_of(const Row& row, StreamId stream) {
  Row part{row.from, row.epoch, {}, row.sealed, row.clock, row.any_two, {}, row.has_sums};
  const auto own = std::ranges::lower_bound(row.entries, stream, {}, &Row::Entry::stream);
  if (own != row.entries.end() && own->stream == stream)
    part.entries.push_back({stream, 0, own->held, own->sum});
  return part;
}

const Row* RowTable::Page::find(NodeId node) const {
  const auto found = std::ranges::find(rows, node, &Row::from);
  return found != rows.end() ? &*found : nullptr;
}

bool RowTable::Page::members_cover_marks() const {
  const auto covers = [this](NodeId holder, NodeId marker) {
    const Row* held = find(holder);
    const Row* marked = find(marker);
    return held != nullptr && marked != nullptr &&
           std::ranges::equal(held->entries, marked->entries, std::greater_equal(),
                              &Row::Entry::held, &Row::Entry::mark);
  };
  for (const NodeId holder : epoch.view.members) {
    for (const NodeId marker : epoch.view.members) {
      if (!covers(holder, marker)) return false;
    }
  }
  return !epoch.view.members.empty();
}

void RowTable::Page::sum_up() {
  if (!in_force) return;
  Few<const Row*, 4> members;
  for (const NodeId member : epoch.view.members) members.push_back(find(member));
  sealed = end_of_time;
  for (const Row* row : members) sealed = std::min(sealed, row->sealed);
  auto next = held.begin();
  for (std::size_t place = 0; place < rows.front().entries.size(); ++place, ++next) {
    const auto count = [place](const Row* row) { return row->entries[place].held; };
    const StreamId stream = rows.front().entries[place].stream;
    if (next == held.end() || next->first != stream) next = held.try_emplace(stream).first;
    next->second = count(std::ranges::min(members, {}, count));
  }
}

void RowTable::add(const Row& row) {
  auto page = std::ranges::lower_bound(pages_, row.epoch, std::less(), &Page::epoch);
  if (page == pages_.end() || page->epoch != row.epoch) page = pages_.insert(page, {row.epoch});
  if (!page->rows.empty() && !same_streams(page->rows.front(), row)) return;

  const auto known = std::ranges::find(page->rows, row.from, &Row::from);
  if (known != page->rows.end()) {
    merge(*known, row);
  } else if (page->rows.size() < rows_per_page_max) {
    page->rows.push_back(row);
  }
  page->any_two = page->any_two || row.any_two;
  page->in_force = page->in_force || page->members_cover_marks();
  page->sum_up();
  if (pages_.size() > pages_max) pages_.erase(pages_.begin());
}

// The most that two replicas have shown in a committed term that allows D8. Their views do not
// matter: it takes a term to undo what a majority holds.
template <class Value, class Measure>
Value RowTable::on_any_two(const Term& term, Value none, Measure measure) const {
  bool committed = false;
  const Row* best = nullptr;
  for (const Page& page : pages_) {
    if (page.epoch.term != term) continue;
    committed = committed || page.in_force || page.epoch.view.number > 0;
    if (!page.any_two) continue;
    for (const Row& row : page.rows) {
      if (row.any_two && (best == nullptr || measure(row) > measure(*best))) best = &row;
    }
  }
  Value second = none;
  if (!committed || best == nullptr) return second;
  for (const Page& page : pages_) {
    if (page.epoch.term != term) continue;
    for (const Row& row : page.rows) {
      if (row.any_two && row.from != best->from) second = std::max(second, measure(row));
    }
  }
  return second;
}

// Of every term, so that whatever makes an instant `stable` is also counted here.
std::uint64_t RowTable::delivered(StreamId stream) const {
  const auto held = [stream](const Row& row) { return row.held(stream); };
  std::uint64_t delivered = held_by_members(stream);
  Term counted;
  for (const Page& page : pages_) {
    if (!page.any_two || std::exchange(counted, page.epoch.term) == page.epoch.term) continue;
    delivered = std::max(delivered, on_any_two(counted, std::uint64_t{0}, held));
  }
  return delivered;
}

std::uint64_t RowTable::held_by_members(StreamId stream) const {
  std::uint64_t delivered = 0;
  for (const Page& page : pages_) {
    const auto found = page.held.find(stream);
    if (found != page.held.end()) delivered = std::max(delivered, found->second);
  }
  return delivered;
}

Instant RowTable::stable(const Term& term) const {
  Instant stable = on_any_two(term, beginning_of_time, [](const Row& row) { return row.sealed; });
  for (const Page& page : pages_) {
    if (page.epoch.term == term) stable = std::max(stable, page.sealed);
  }
  return stable;
}

bool RowTable::in_force(const Term& term) const {
  return std::ranges::any_of(
      pages_, [&](const Page& page) { return page.in_force && page.epoch.term == term; });
}

bool RowTable::in_force(const Epoch& epoch) const {
  return std::ranges::any_of(
      pages_, [&](const Page& page) { return page.in_force && page.epoch == epoch; });
}

const Epoch* RowTable::latest_epoch() const {
  return pages_.empty() ? nullptr : &pages_.back().epoch;
}

const Row* RowTable::latest_row(NodeId node) const {
  for (std::size_t place = pages_.size(); place-- > 0;) {
    if (const Row* row = pages_[place].find(node)) return row;
  }
  return nullptr;
}

}  // namespace freezeframe
