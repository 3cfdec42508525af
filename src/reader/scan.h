// Streams a range, or the late log: fetches each group's pages a little ahead, and cuts them into
// windows. A group is asked for more only as its pages are used, so a slow consumer costs nobody
// memory.
#pragma once

#include "freezeframe/reader.h"
#include "reader/gatherer.h"
#include "reader/scan_feed.h"
#include "reader/window_decoder.h"

namespace freezeframe::reads {

struct ScanManner {
  RangeOrder order = RangeOrder::time;
  // A block of the usual size makes one window, even if it is half as large again.
  std::size_t window_records_max = 1 << 19;
  bool takes_all = false;  // The consumer will not stop early, so pages are asked for at once.
};

class Scan final : public Receiver, public std::enable_shared_from_this<Scan> {
 public:
  using Page = RecordPage;

  enum class Step { page, waiting, done };

  // `query` is a RangeQuery or a LateQuery. `renew` gives the terms of each request.
  static std::shared_ptr<Scan> start(Gatherer& gatherer, Query query,
                                     std::function<ReadTerms()> renew, ScanManner manner = {});

  // Never blocks, and takes one caller at a time. On `page`, `out` has the next records. On
  // `waiting`, `wake` is called once, from any thread, when it is worth calling again.
  Result<Step> next(Page& out, std::function<void()> wake);

  // The same for a caller that decodes the windows itself. A later `wake` replaces an earlier one.
  Result<Step> next(ScanWindow& out, std::function<void()> wake);

  // Takes all of a scan, and gives it to `done` as one table.
  void collect(std::function<void(Result<Records>)> done);

  // How many share the reader's memory and cores.
  std::size_t scans_running() const { return std::max(ticket_.use_count() - 1, 1L); }

  Scan(Gatherer& gatherer, std::function<ReadTerms()> renew, ScanManner manner)
      : gatherer_(gatherer),
        ticket_(gatherer.scan_ticket()),
        renew_(std::move(renew)),
        manner_(manner) {}

 private:
  // The feeds whose records must be merged. Those of different lanes may come in any order.
  struct Lane {
    std::vector<std::size_t> feeds;
    WindowCutter cutter;
  };

  void leave_out(std::span<const SensorId> others) override;
  void begin(const Parts& parts) override;
  Result<> take(std::size_t part, const Answer& answer) override;
  void finish(Result<Parts> parts) override;

  void form_lanes(const Parts& parts);
  Result<> accept(std::size_t feed, const ScanFeed::Request& request, const Answer& answer);
  void on_page(std::size_t feed, const ScanFeed::Request& request, const Result<Answer>& answer);
  void top_up(std::size_t feed, std::vector<Asker::Task>& tasks);
  void proceed(std::unique_lock<std::mutex>& lock, std::vector<Asker::Task> tasks);
  bool fill(Lane& lane, std::vector<Asker::Task>& tasks);
  Result<Step> find_lane(std::function<void()>& wake);

  Gatherer& gatherer_;
  const std::shared_ptr<const void> ticket_;
  std::function<ReadTerms()> renew_;
  const ScanManner manner_;
  std::uint32_t run_bytes_max_ = 0;

  std::vector<bool> left_out_;  // By sensor. It is set only while no page is on its way.

  std::mutex mutex_;
  std::deque<ScanFeed> feeds_;
  bool started_ = false;
  std::optional<Error> error_;
  std::function<void()> wake_;

  // The consumer's own, once the scan has started.
  std::deque<Lane> lanes_;  // They take turns.
  WindowDecoder decoder_;
  std::span<Page> decoded_;
  Page collected_page_;
  Records collected_;
};

}  // namespace freezeframe::reads
