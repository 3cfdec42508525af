// The columns for sensors with different channels that share a table: one for each channel name
// and unit.
#pragma once

#include <map>
#include <set>

#include "freezeframe/catalog.h"

namespace freezeframe {

// The unit, and then "secondary" if the values are on that side of a transformer that scales them.
std::string unit_label(const Channel& channel);

class ChannelColumns {
 public:
  // Where a column's value lies in the records of one schema.
  struct Source {
    std::size_t column = 0;
    Field field;
    std::size_t offset = 0;
  };

  struct Column {
    std::string name;
    std::string unit;          // As `unit_label` gives it.
    std::string channel;       // Its name in the catalogue.
    bool shares_name = false;  // With a column of another unit.

    std::string name_and_unit() const { return unit.empty() ? name : name + " [" + unit + "]"; }
  };

  // A channel named as one of `reserved`, or like a column of units, or like another
  // channel with its unit, becomes "values.NAME".
  explicit ChannelColumns(std::vector<std::string> reserved = {});

  // Adds any columns that the schema needs, after those that there are.
  void add(const std::shared_ptr<const Schema>& schema);

  const std::vector<Column>& columns() const { return columns_; }

  // One for each of its channels, in the order of the columns. Null if it was never added.
  const std::vector<Source>* sources(const std::shared_ptr<const Schema>& schema) const;

 private:
  std::size_t column_for(const Channel& channel);
  void move_aside(const std::string& channel);

  std::set<std::string> headings_with_units_;
  std::vector<std::string> reserved_;
  std::vector<Column> columns_;
  std::map<std::string, std::map<std::string, std::size_t>> places_;  // By name, and then by unit.
  std::map<std::shared_ptr<const Schema>, std::vector<Source>> sources_;
};

}  // namespace freezeframe
