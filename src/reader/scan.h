// Streams a range, or the late log: fetches each group's pages a little ahead, and merges them.
// A group is asked for more only as its pages are used, so a slow consumer costs nobody memory.
#pragma once

#include "reader/gatherer.h"
#include "wire/packed_records.h"

namespace freezeframe::reads {

class Scan final : public Receiver, public std::enable_shared_from_this<Scan> {
 public:
  struct Page {
    Records records;
    std::vector<Verdict> reasons;  // In the late log, one for each record.
  };

  enum class Step { page, waiting, done };

  // `query` is a RangeQuery or a LateQuery. `renew` gives the terms of each request.
  static std::shared_ptr<Scan> start(Gatherer& gatherer, Query query,
                                     std::function<ReadTerms()> renew);

  // Never blocks, and takes one caller at a time. On `page`, `out` has the next records. On
  // `waiting`, `wake` is called once, from any thread, when it is worth calling again.
  Result<Step> next(Page& out, std::function<void()> wake);

  // Takes all of a scan, and gives it to `done` as one table.
  void collect(std::function<void(Result<Records>)> done);

  Scan(Gatherer& gatherer, std::function<ReadTerms()> renew)
      : dispatcher_(gatherer.dispatcher()),
        ticket_(gatherer.scan_ticket()),
        renew_(std::move(renew)) {}

 private:
  // A page as it came. Its records are decoded only as they are merged, so they are written once.
  struct Arrived {
    SharedBytes bytes;
    PackedRecords records;
    std::vector<Verdict> reasons;
  };

  // One group's pages. Once the scan has started, `mutex_` guards them.
  struct Feed {
    Question question;  // For its next page.
    bool more = true;
    bool asking = false;
    std::optional<Arrived> ready;
  };

  // The consumer's place in one group's records.
  struct Cursor {
    Arrived page;
    PackedRecords::Place next;
    std::uint32_t last_run = 0;          // Its length.
    std::vector<std::uint32_t> layouts;  // From the page's indexes to those of `layouts_`.
  };

  struct Head {
    RangePosition position;
    std::uint32_t feed = 0;
    bool operator<(const Head& other) const { return other.position < position; }
  };

  void leave_out(std::span<const SensorId> others) override;
  void begin(const Parts& parts) override;
  Result<> take(std::size_t part, const Answer& answer) override;
  void finish(Result<Parts> parts) override;

  Result<> drop_left_out(Arrived& page) const;
  void on_page(std::size_t feed, const Result<Answer>& answer);
  void top_up(std::size_t feed, std::vector<Asker::Task>& tasks);
  void proceed(std::unique_lock<std::mutex>& lock, std::vector<Asker::Task> tasks);
  Result<bool> refill(std::function<void()>& wake);
  void open_page(std::uint32_t feed);
  void merge(Page& out);
  static void take_rows(Cursor& cursor, std::uint32_t count, Page& out, PackedRecords::Place& end);

  Dispatcher& dispatcher_;
  const std::shared_ptr<const void> ticket_;
  std::function<ReadTerms()> renew_;

  std::vector<bool> left_out_;  // By sensor. It is set only while no page is on its way.

  std::mutex mutex_;
  std::vector<Feed> feeds_;
  bool started_ = false;
  std::optional<Error> error_;
  std::function<void()> wake_;

  // The consumer's own.
  std::vector<Cursor> cursors_;
  std::vector<std::uint32_t> drained_;  // Feeds whose next page the merge cannot do without.
  std::vector<Head> heads_;             // A heap, least position first.
  Records layouts_;                     // Only its layouts.
  Page collected_page_;
  Records collected_;
};

}  // namespace freezeframe::reads
