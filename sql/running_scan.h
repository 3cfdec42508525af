// A reader pushes its pages, and DuckDB pulls its chunks. So a scan runs on a thread of its own.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "table_read.h"

namespace freezeframe::sql {

class RunningScan {
 public:
  // DuckDB's stable interface has no warnings, so the notices go to standard error, before the end.
  RunningScan(Scan scan, FindNotices notices);

  // Ends the scan, and waits for it.
  ~RunningScan();

  const std::vector<ColumnSpec>& specs() const { return scan_.specs; }

  // Blocks until there are more rows, and gives none at the end. Any thread may call it.
  Result<tables::Rows> next();

 private:
  void run();
  Result<> read_and_warn();
  Result<> give(tables::Rows& rows);

  const Scan scan_;
  const FindNotices notices_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<tables::Rows> ready_;
  std::optional<Result<>> outcome_;
  bool is_abandoned_ = false;
  std::jthread thread_;
};

}  // namespace freezeframe::sql
