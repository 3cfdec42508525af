// One column for each channel name, when sensors with different channels share a table.
#pragma once

#include <map>

#include "freezeframe/catalog.h"

namespace freezeframe {

class ChannelColumns {
 public:
  // Where a column's value lies in the records of one schema.
  struct Source {
    Field field;
    std::size_t offset = 0;
  };

  // A channel named as one of `reserved` gets the heading "values.NAME".
  explicit ChannelColumns(std::vector<std::string> reserved = {});

  // Adds any columns that the schema needs, after those that there are.
  void add(const std::shared_ptr<const Schema>& schema);

  const std::vector<std::string>& headings() const { return headings_; }

  // By column, as far as the last that the schema uses. Null if it was never added.
  const std::vector<std::optional<Source>>* sources(
      const std::shared_ptr<const Schema>& schema) const;

 private:
  std::vector<std::string> reserved_;
  std::vector<std::string> headings_;
  std::map<std::string, std::size_t> columns_by_name_;
  std::map<std::shared_ptr<const Schema>, std::vector<std::optional<Source>>> sources_;
};

}  // namespace freezeframe
