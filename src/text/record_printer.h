// Prints pictures, ranges and the late log, as a table, CSV or JSON. docs/reading.md has examples.
#pragma once

#include "base/id_table.h"
#include "freezeframe/catalog.h"
#include "text/cells.h"
#include "text/channel_columns.h"
#include "text/table.h"

namespace freezeframe {

// Whether the sensor's next report is overdue at `at`: by half a period, which allows for jitter.
bool is_stale(const Sensor& sensor, Instant stamp, Instant at);

class RecordPrinter {
 public:
  enum class Kind { picture, range, rejected };

  // The columns of a table or CSV are the channels of `sensors`, which `dataset` must have. A long
  // one has a row for each channel of each record instead.
  RecordPrinter(Kind kind, Notation notation, std::shared_ptr<const Dataset> dataset,
                std::span<const SensorId> sensors, bool is_long = false);

  // From now on, takes names and rates from another view of the same dataset.
  void use_labels_of(std::shared_ptr<const Dataset> dataset);

  // Whether it knows every one of these sensors, and has columns for them.
  bool covers(const Records& records) const;

  // Each of these appends to `out`, with the headings first if they are not printed yet. They fail
  // if the records are not covered, or do not have the catalogue's channels.
  Result<> print_picture(std::string& out, Instant at, const Records& records,
                         std::optional<Instant> revision = {});
  Result<> print_rows(std::string& out, const Records& records,
                      std::span<const Verdict> reasons = {});

  // Appends the last rows of a table, which `print_rows` holds back.
  void finish(std::string& out);

  // If set, it takes the text of a range whenever there is this much, even within a page.
  std::function<Result<>(std::string_view)> pass_on;
  static constexpr std::size_t held_bytes_max = 512 << 10;

 private:
  struct Row {
    const Sensor& sensor;
    Record record;
    std::string_view state;  // Or the reason, for a rejected record.
  };

  // What all the records of one schema have in their text.
  struct SchemaText {
    std::vector<std::string> keys;     // What comes before each value, in JSON or a long row.
    std::vector<std::string> endings;  // All that follows the values of each row: the units.
  };

  bool is_csv() const { return notation_ == Notation::csv || notation_ == Notation::early_csv; }
  bool lists_values() const;
  std::vector<std::string> headings() const;
  void print_row(std::string& out, const Row& row);
  void start_json(std::string& out, const Row& row);
  void start_csv(std::string& out, const Row& row);
  void print_json_values(std::string& out, const Row& row);
  void print_csv_values(std::string& out, const Row& row);
  SchemaText long_text_of(const Schema& schema) const;
  void add_to_table(const Row& row);
  const std::string& text_of(Instant instant);
  const std::string& quoted(const Sensor& sensor);
  const SchemaText& text_of(const std::shared_ptr<const Schema>& schema);

  Kind kind_;
  Notation notation_;
  bool is_long_;
  std::shared_ptr<const Dataset> dataset_;
  ChannelColumns columns_;
  std::optional<Table> table_;
  bool headed_ = false;
  Instant at_;  // Of the picture being printed.
  std::string at_text_;
  std::string start_;  // Of each of a record's long rows.
  std::pair<Instant, std::string> last_instant_;
  IdTable<std::string> quoted_names_;
  std::map<const Schema*, SchemaText> schema_texts_;
};

}  // namespace freezeframe
