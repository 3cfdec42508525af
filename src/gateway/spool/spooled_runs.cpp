#include "gateway/spool/spooled_runs.h"

#include "wire/batch_view.h"

namespace freezeframe::gateway {

bool suits_runs(const RunTable& records) {
  return records.size() > 0 && !records.any_has(own_flags | flag::untimed);
}

SharedBytes encode_runs(RunTable& records, SheetWriter& sheets) {
  return records.encode(sheets, BatchContent()).bytes;
}

bool add_runs(const StoredBody& stored, RunTable& table, Layouts& layouts) {
  if (stored.batch.empty() || !stored.before_due.empty()) return false;
  const Result<BatchView> view = BatchView::of_body(stored.batch);
  thread_local std::vector<std::uint64_t> tickets;
  list_tickets(stored, tickets);
  if (!view || view->saved() != tickets.size()) return false;
  table.add_causes(stored.causes, stored.effects);
  const std::uint64_t* ticket = tickets.data();
  const Layout* last = nullptr;
  std::uint32_t layout = 0;
  view->for_each_streak({}, [&](const Streak& streak) {
    if (std::exchange(last, streak.layout) != streak.layout) layout = layouts.intern(*last);
    table.add(streak, layout, std::exchange(ticket, ticket + streak.count));
  });
  return true;
}

}  // namespace freezeframe::gateway
