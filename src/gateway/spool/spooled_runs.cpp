#include "gateway/spool/spooled_runs.h"

#include "wire/batch_view.h"

namespace freezeframe::gateway {

bool suits_runs(const RunTable& records) {
  return records.size() > 0 && !records.any_has(own_flags | flag::untimed);
}

SavingBatch encode_runs(RunTable& records, SheetWriter& sheets, std::vector<std::uint32_t>& order) {
  Body body = records.encode(sheets, BatchContent());
  order = records.order();
  return {std::move(body.bytes), order};
}

bool add_runs(const StoredBody& stored, RunTable& table, Layouts& layouts) {
  if (stored.batch.empty() || !stored.before_due.empty()) return false;
  const Result<BatchView> view = BatchView::of_body(stored.batch);
  thread_local std::vector<std::uint64_t> tickets;
  tickets.clear();
  for (std::size_t run = 0; run < stored.tickets.size(); ++run)
    tickets.resize(tickets.size() + stored.counts.at(run), stored.tickets[run]);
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
