#include "reader/proxies.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::reads {

void Proxies::add(const Row& row) {
  const Nodes& members = row.epoch.view.members;
  if (members.size() != 3 || !contains(members, row.from)) return;
  if (!rows_.empty() && row.epoch != rows_.front().epoch) {
    if (row.epoch < rows_.front().epoch) return;
    rows_.clear();
    named_.clear();
  }
  const auto known = std::ranges::lower_bound(rows_, row.from, {}, &Row::from);
  if (known == rows_.end() || known->from != row.from) {
    rows_.insert(known, row);
  } else if (row.sealed >= known->sealed) {
    *known = row;
  }
  if (contains(named_, row.from)) count(row);
}

Nodes Proxies::holders(const Term& term, Instant at) const {
  Nodes holding;
  for (const Row& row : rows_) {
    if (named_.empty() && row.epoch.term == term && row.sealed >= at) holding.push_back(row.from);
  }
  return holding;
}

void Proxies::name(const Term& term, Instant at) {
  named_ = holders(term, at);
  CHECK(named_.size() == 2, "V7: an epoch has one view by proxy, of two who gave theirs");
  for (const Row& row : rows_) {
    if (contains(named_, row.from)) count(row);
  }
}

void Proxies::count(Row row) {
  row.epoch.view.members = named_;
  named_rows_.add(row);
}

}  // namespace freezeframe::reads
