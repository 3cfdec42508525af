#include "tables/range_rows.h"

#include <atomic>

#include "client/moved_sensors.h"
#include "client/scan_threads.h"
#include "reader/units.h"
#include "runtime/threads.h"

namespace freezeframe::tables {
namespace {

using reads::DatasetReads;
using reads::ScanWindow;

// Each thread holds a window's rows twice.
constexpr std::size_t window_bytes_max = 32 << 20;

// With wider rows, windows would be so short that each run is decoded many times.
constexpr std::size_t row_size_max = 512;

// Fewer are copied in the time that a thread takes to start.
constexpr std::size_t rows_for_a_thread_min = 1 << 16;

// Growing a small table copies it, and room that is never used costs nothing.
constexpr std::size_t spare_share = 64;
constexpr std::size_t spare_rows_max = 8 << 20;

bool is_direct(const RangeRead& read, const RecordTable& table) {
  return table.takes_runs() && read.options.derive.empty() &&
         row_size(table.specs()) <= row_size_max;
}

// Makes one window's rows.
class RowsWork : public reads::WindowWork {
 public:
  RowsWork(const RangeRead& read, const RecordTable& table)
      : specs(table.specs()),
        takes_implied(read.takes_implied),
        rows(specs.size()),
        reads_(ReaderInside::of(read.reader)),
        options_(read.options),
        table_(table) {}

  Result<> prepare(const ScanWindow& window) override {
    rows.clear();
    order = {};
    rows.reserve(specs, window.likely_records);
    return decoder_.list_runs(window) ? add_runs(window) : add_pages(window);
  }

 protected:
  const Rows::Specs specs;
  const bool takes_implied;
  Rows rows;                             // As they were decoded,
  std::span<const std::uint32_t> order;  // and their order, unless it is that.

 private:
  Result<> add_runs(const ScanWindow& window) {
    TRY(decoder_.decode_runs(window, [this](reads::DecodedRun& run) -> Result<> {
      if (!options_.counts && reads::has_counts(*run.layout)) {
        if (!stored_) stored_ = reads_.view(reads_.dataset(), Instant::max(), options_);
        TRY(units_.convert(run, *stored_));
      }
      return table_.append(run, rows);
    }));
    order = decoder_.order_by(RecordTable::stamps_in(rows));
    return {};
  }

  Result<> add_pages(const ScanWindow& window) {
    const std::span<const reads::RecordPage> pages = TRY(decoder_.pages_of(window));
    for (const reads::RecordPage& page : pages) {
      TRY(reads_.show(page.records, options_,
                      [this](const Records& shown) { return table_.append({shown}, rows); }));
    }
    return {};
  }

  DatasetReads& reads_;
  const ReadOptions& options_;
  const RecordTable& table_;
  reads::WindowDecoder decoder_;
  reads::DatasetPtr stored_;
  reads::RunInUnits units_;
};

class StreamWork final : public RowsWork {
 public:
  StreamWork(const RangeRead& read, const RecordTable& table, std::function<Result<>(Rows&)> each)
      : RowsWork(read, table), each_(std::move(each)), ordered_(specs.size()) {}

  Result<> prepare(const ScanWindow& window) override {
    TRY(RowsWork::prepare(window));
    if (!order.empty()) {
      ordered_.clear();
      ordered_.imply_as(rows);
      ordered_.extend(specs, rows.count);
      ordered_.overwrite(specs, 0, rows, order);
    }
    if (!takes_implied) result().spell_out(specs);
    return {};
  }

  Result<> deliver() override { return each_(result()); }

 private:
  Rows& result() { return order.empty() ? rows : ordered_; }

  const std::function<Result<>(Rows&)> each_;
  Rows ordered_;
};

struct WholeTable {
  // Before its columns are moved or read.
  void await_copies() const {
    for (std::size_t left = copies; left > 0; left = copies) copies.wait(left);
  }

  Rows rows;
  std::atomic<std::size_t> copies = 0;  // Under way.
};

// New memory costs more than decoding does, so the copies into it are made side by side too.
class LoadWork final : public RowsWork {
 public:
  LoadWork(const RangeRead& read, const RecordTable& table, WholeTable& whole,
           const std::function<void()>& on_step)
      : RowsWork(read, table), whole_(whole), on_step_(on_step) {}

  Result<> prepare(const ScanWindow& window) override {
    if (copying_.valid()) copying_.get();
    return RowsWork::prepare(window);
  }

  Result<> deliver() override {
    on_step_();
    if (rows.count == 0) return {};
    Rows& whole = whole_.rows;
    const std::size_t first = whole.count;
    if (first == 0 && order.empty()) {
      std::swap(whole, rows);
      if (!takes_implied) whole.spell_out(specs);
      return {};
    }
    if (first == 0 && takes_implied) whole.imply_as(rows);
    make_room();
    whole.extend(specs, rows.count);
    const auto copy = [this, first] { whole_.rows.overwrite(specs, first, rows, order); };
    if (rows.count < rows_for_a_thread_min) {
      copy();
      return {};
    }
    ++whole_.copies;
    copying_ = in_background([this, copy] {
      copy();
      --whole_.copies;
      whole_.copies.notify_one();
    });
    return {};
  }

 private:
  void make_room() {
    Rows& whole = whole_.rows;
    for (std::size_t place = 0; place < specs.size(); ++place) {
      if (whole.columns[place].implied == Implied::no || rows.columns[place].implied != Implied::no)
        continue;
      whole_.await_copies();
      whole.spell_out(specs, place);
    }
    if (whole.has_room(specs, rows.count)) return;
    whole_.await_copies();
    whole.reserve(specs, std::max(rows.count, std::min(spare_share * whole.count, spare_rows_max)));
  }

  WholeTable& whole_;
  const std::function<void()>& on_step_;
  std::future<void> copying_;  // It waits for its thread when it is destroyed.
};

Result<> read_windows(const RangeRead& read, const RecordTable& table, bool takes_all,
                      const std::function<std::unique_ptr<reads::WindowWork>()>& make) {
  TRY(reads::check_span(read.from, read.to));
  const ReadOptions pinned = TRY(read.reader.with_revision(read.to, read.options));
  DatasetReads& reads = ReaderInside::of(read.reader);
  reads::ScanManner manner{.order = read.order, .takes_all = takes_all};
  manner.window_records_max =
      std::min(manner.window_records_max, window_bytes_max / row_size(table.specs()));
  const auto scan = TRY(reads.scan_range(read.reader, read.from, read.to, pinned, manner));
  return work_through(reads, *scan, read.to, make);
}

// Joins and splits batches as need be.
class Batches {
 public:
  Batches(std::span<const ColumnSpec> specs, BatchSize size,
          const std::function<Result<>(Rows&)>& each)
      : open(specs.size()), specs_(specs), size_(size), each_(each) {}

  Result<> add(Rows& rows) {
    if (!is_exact() && rows.count > size_.least / 2 && rows.count <= size_.most) {
      TRY(flush());
      return each_(rows);
    }
    rows.spell_out(specs_);
    for (std::size_t first = 0; first < rows.count;) {
      const std::size_t count = std::min(rows.count - first, size_.least - open.count);
      open.append(specs_, rows, std::exchange(first, first + count), count);
      TRY(flush_if_full());
    }
    return {};
  }

  // Then where batches end does not depend on how the records are stored.
  bool is_exact() const { return size_.least == size_.most; }

  Result<> flush_if_full() { return open.count >= size_.least ? flush() : Result<>(); }

  Result<> flush() {
    if (open.count > 0) TRY(each_(open));
    open.clear();
    return {};
  }

  Rows open;

 private:
  const std::span<const ColumnSpec> specs_;
  const BatchSize size_;
  const std::function<Result<>(Rows&)>& each_;
};

}  // namespace

Result<std::size_t> stream_rows(const RangeRead& read, const RecordTable& table, BatchSize size,
                                const std::function<Result<>(Rows&)>& each,
                                const std::function<void()>& on_step) {
  Batches batches(table.specs(), size, each);
  std::size_t records = 0;
  const auto count = [&](std::size_t more) {
    records += more;
    if (on_step) on_step();
  };
  const auto add_rows = [&](Rows& rows) {
    count(rows.count);
    return batches.add(rows);
  };
  Rows part(table.specs().size());
  const auto add_part = [&](Rows&) -> Result<> {
    TRY(batches.add(part));
    part.clear();
    return {};
  };
  const auto add_page = [&](const Records& page) {
    count(page.size());
    if (batches.is_exact()) return table.stream({page}, part, add_part, 0);
    return table.stream(
        {page}, batches.open, [&](Rows&) { return batches.flush_if_full(); }, 0);
  };
  TRY(is_direct(read, table)
          ? read_windows(read, table, false,
                         [&] { return std::make_unique<StreamWork>(read, table, add_rows); })
          : read.reader.range(read.from, read.to, read.options, add_page, read.order));
  TRY(batches.flush());
  return records;
}

Result<Rows> load_rows(const RangeRead& read, const RecordTable& table,
                       const std::function<void()>& on_step) {
  WholeTable whole{Rows(table.specs().size())};
  const auto add_page = [&](const Records& page) {
    on_step();
    return table.append({page}, whole.rows);
  };
  TRY(is_direct(read, table)
          ? read_windows(read, table, true,
                         [&] { return std::make_unique<LoadWork>(read, table, whole, on_step); })
          : read.reader.range(read.from, read.to, read.options, add_page, read.order));
  return std::move(whole.rows);
}

}  // namespace freezeframe::tables
